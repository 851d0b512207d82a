# Files at a relative or a fixed path reached later jobs

**Found by** the tester of storage, a model, from a case that the manual already held.

**How it showed.** Three jobs that each appended `x` to a file read back `x`, `xx` and `xxx`.

**Cause.** The host started every worker in its own working folder, and a worker sees the machine's whole file system.

**Fix.** A worker starts in its sandbox's folder, which ends with it. Each sandbox also gets a `/tmp` of its own, which is the one
place where a job can write on Lambda. It is an overlay in a mount namespace, or in a user namespace if the host has no privileges, so jobs still
read the host's files there. A worker that has changed it exits, and does not restart in place. On Lambda the image's entry point
has all of `/tmp` emptied.

| Other way | Why not |
|---|---|
| An empty `/tmp` | It hides an installation, a trust store or a job's lookup file that lies there |
| Covering the host's own folder in `/tmp` too | The sandbox's folder lies in it, and so do the files through which tests and scripts talk to jobs. An overlay also remembers that a file was missing, so a job that polls for one never sees it |

**Tests.** `InvokeTest.aFileAtARelativePathEndsWithItsSandbox`, `aSandboxReadsTheHostsTmpAndWhatItWritesThereEndsWithIt` and
`IsolationTest.aFileInTmpDoesNotReachTheJobThatWaits`. The tester's script gives `x` three times when its file is in `/tmp`, both as root and as `nobody`.

**Cost.** About 16 ms more for each cold start, measured on a busy machine. A worker's command that is given to a host by hand needs absolute paths.

**Still open.** A file in any other folder of the host stays there, and so does one in `/tmp` on a host that allows no mounts. The script as it was
written shows that, since its file lies beside the cluster's folder. Three other scripts need a file that a job writes in just
that place to stay, and nothing tells the two apart. `InvokeTest.aFileInAnotherFolderOfTheHostEndsWithItsSandbox` is marked.

Binding back only the sandbox's own folder was tried. It makes that test pass, because the test's host lies in `/tmp`, but closes nothing outside `/tmp`, so it
was dropped. Covering every folder would also cut the system tests off from their jobs, which report through files under `target`.

**A read-only machine was built and not kept.** Each sandbox remounted every other file system read-only, as on Lambda, and a new option of the host named folders that stay
writable. The tester's script then passed, since all three of its jobs were refused with "Read-only file system". But so is every job that runs on 0.3.0 and writes to a folder of its host. The scripts for
[K25](k25-twenty-lost-workers-fail-a-sound-job.md) and for [background programs](background-child-outlives-its-worker.md) both broke in that way, and would need the option.
It would also put a mount command for each file system into every cold start, where a hung network volume could stop them all.

**An overlay over the whole machine was built and not kept either.** It refuses no write: each sandbox changes its root to a copy-on-write view of `/`, with only its own folder, `/proc`, `/dev` and `/sys` bound back. The tester's script passed, with `x` from all
three jobs. But the same two other scripts could not run, since the files through which their jobs report never reached the host. A job of an earlier release that leaves a file for its operator would lose it in the same way, with no error.
Those scripts and this one make the same write in the same place and need opposite results, so no default can pass all three.
