# Testing the deployment page

## Problem

The page's commands alone must give a working cluster. A test that makes the same calls in Go would
keep passing while the page decays.

## Options

| Option | Result |
| --- | --- |
| Network namespaces only, with `/etc/treecast` rewritten to a temporary path | Not built: it tests edited commands, and not the service user, file ownership or the package |
| Boot systemd in each namespace | Not built: it needs the machine's cgroup tree, which a test should not touch |
| A PID, network and mount namespace for each host, with copy-on-write `/etc`, `/usr` and `/var`; `ssh` and `systemctl` replaced by short scripts | Chosen: the page's blocks run verbatim, `dpkg -i` included |

The whole test runs in one outer PID and network namespace, so it cannot leave a process behind or
reach another network. systemd's sandbox settings are only checked by `systemd-analyze verify`.

## Results

Two cores, shared with other builds (load average 15 to 25). ffmpeg sends 2 Mbit/s of H.264 through
a relay kill, a restart of three managers and four relays, a renewal, and a restore into three new
managers.

| Run | Rolling restart | Restore | Bytes received of sent | Total |
| --- | --- | --- | --- | --- |
| Files of the checkout | 8.9 s | 2.0 s | all 4,963,388 | 29 s |
| From the `.deb` | 12.2 s | 4.5 s | all 12,959,780 | 84 s |
| A gateway restart added to the page, to show that the test can fail | 10.9 s | 2.7 s | 6,349,324 of 7,090,796: failed | 39 s |

## What failed

ffmpeg's `tee:` protocol looked like the way to record exactly what was sent. With a UDP output it
failed with an I/O error at the first frame. The `tee` muxer works, and both its outputs are equal.

Writing the page showed that a rolling restart had nothing to wait on. `status --wait` (every
manager ready, every link up) and `undrain --wait` (stay drained until the target is up) came from
that, as did the exit status of `drain --wait`, which stops the loop before an unsafe restart.
