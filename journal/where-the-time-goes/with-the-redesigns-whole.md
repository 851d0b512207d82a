# Where the time goes with the redesigns whole

## The questions

1. What do the week and the true next night take now, with last stages that are priced by their rows, a warm committer, and planning in a gateway?
2. Does the leader outlast the dials of 10,000 real workers with TLS, behind [its door](../a-crowd-at-the-door.md)? What does it spend three cores on?

[The last fleet](after-the-first-redesigns.md) had a tail twice as long as the model's, and a leader's death that no smaller run had shown. So only the same 256 machines can answer.
