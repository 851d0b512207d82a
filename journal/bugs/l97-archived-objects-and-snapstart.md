# An archived object fails its task and not the planning, and SnapStart's credentials are not read (L97)

**Found by** the authors of an earlier release, by reasoning. Neither breaks a promise or gives a wrong row, so both were left as missing features, and no fix was built.

**An archived object.** Against a scripted server, its read is refused at once, with its name and S3's `InvalidObjectState`. To refuse at the listing would stop sound queries that never read the file.

**SnapStart.** The manual says that it is not supported. It serves credentials at an address, where Mayfly reads only variables and files, and the worker says which variable it lacks.

**Tests.** `OpenAwsBugsTest`, in which `theCredentialsThatSnapStartServesAreRead` is expected to fail.
