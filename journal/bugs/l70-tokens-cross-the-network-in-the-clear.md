# Roles served other machines without TLS

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** Only a gateway refused to listen beyond loopback without TLS. A scheduler gave its users' tokens to anyone on the path,
and each request to MinIO gave away the name of its key, which is enough for some writes (CVE-2025-31489).

**Cause.** The manual advised TLS, and nothing checked it.

**Fix.** `ClearText` refuses a scheduler, a store or a platform that would do so. MinIO is not ours to start, so `init` and `up` refuse a
plain URL of another machine. `MAYFLY_TRUSTED_NETWORK=1` lifts both.

A folder that 0.5.0 had made went through neither command. So a scheduler that serves other machines checks its store's URLs too.

`up --storage-host` had MinIO listen on the network without TLS, and is now refused in the same way. A machine with only a loopback interface needs no refusal.

**Test.** `FolderTest.minioGetsNoAddressOfTheNetworkWithoutTls`, `GatewayLimitsTest.noRoleServesTheNetworkInTheClearUnlessItIsTrusted` and `aSchedulerForOtherMachinesRefusesAPlainStoreOnAnother`.

**Still open.** MinIO itself is not patched.

**Cost.** A cluster on several machines without TLS must set that variable before it upgrades.
