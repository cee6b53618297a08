# `status` was healthy while a swapped voter had no control replica

**Found by** a model reviewing the control group. A script that swapped the next drive as soon as `status` was healthy lost two of three control replicas.

**Cause.** A replacement left the vote on the old drive until a separate map change, up to 2 s later. The new drive then counted as taking over a vote, which `status` does not show, although the former replica was gone.

**Fix.** A vote that stays on its node moves in the map that replaces the drive. The drive is then recovering until its replica votes. There is no cost.

**Not covered.** A replacement on another node still moves the vote in a later map. `node check` is right in both cases.

**Test.** `TestStatusIsNotHealthyBeforeASwappedVoterVotes` in `internal/control`.
