# The baseline

`baseline` is commit 2afe3ee01a81 (a clone may lack the tag of that name), on which the main job and its real-process tests worked. One test,
which kills a target node just after a start, still stalled there, because a dead node could be chosen as a control voter.

`poolbench move --connections 2048 --versions 2000000 --rate 0`, on an idle 32-vCPU machine, three runs with clean audits:

| | Versions per second | CPU per version | Written per version |
|---|---|---|---|
| Rebalance | 150,645; 171,962; 183,904 | 90, 62 and 59 us | 3.2 KB |
| Decommission | 153,877; 148,847; 158,548 | 96, 88 and 77 us | 4.0 to 4.3 KB |

Alternating with it, d03c28e used 31% and 45% less CPU at the median. Its rates were 8% and 5% higher, which is less than the baseline's range.

The production shape ran a few commits earlier, at 960d04e, on a busy machine:
`poolbench move --pools 4 --nodes 16 --parity 4 --versions 1000000 --rate 1000 --sample 1`. There was no client error and no
discrepancy in 1,017,162 versions. The five pools held 19.8% to 20.3% of the data after the rebalance, which moved 19,600
versions a second; the decommission moved 27,100. The cluster then restarted without the retired pool and passed the audit again.
