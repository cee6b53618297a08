# Format 5 against f5cd6ea, 2afe3ee and MinIO

Three rounds on one 32-vCPU machine, each in the order f5cd6ea, MinIO, cc434d3a, 2afe3ee. The `poolbench` of cc434d3a drove every build with `--binary`. All 18 audits of poolstore were clean.

```
poolbench move --versions 1500000 --connections 2048 --rate 0 --baseline 2s --sample 0.01
poolbench serve list get put --versions 300000 --connections 2048 --duration 2500ms
poolbench move --versions 1000000 --connections 2048 --rate 50000 --baseline 6s --move-limit 50s --sample 0.01
poolbench move --store minio --versions 10000 --rate 0 --connections 128 --baseline 2s
```

**The host disturbed the series, and cc434d3a most.** It withheld 2,214, 26 and 4 CPU seconds from the rounds of f5cd6ea and MinIO, and 1,980, 577 and 52 from those of the other two. Each half of a round took 5 to 7 minutes.
Rates are in thousands a second, and pairs are rebalance / decommission.

| Build | Round | Idle moves | Their CPU, µs | Listed | GET | PUT | Loaded moves | PUT p99 in ms: no move, then each move |
|---|---|---|---|---|---|---|---|---|
| cc434d3a | 1 | 230 / 167 | 44 / 62 | 169 | 112 | 43 | 23.3 / 40.6 | 80; 4,850; 5,898 |
| | 2 | 275 / 208 | 38 / 50 | 165 | 117 | 80 | 14.8 / 73.9 | 860; 3,572; 54 |
| | 3 | 233 / 189 | 40 / 45 | 162 | 113 | 73 | 35.5 / 73.0 | 22; 60; 62 |
| f5cd6ea | 1 | 109 / 165 | 107 / 83 | 126 | 102 | 83 | 9.5 / 17.7 | 2,261; 9,961; 1,819 |
| | 2 | 239 / 243 | 45 / 57 | 207 | 155 | 93 | 18.2 / 18.1 | 16; 24; 28 |
| | 3 | 240 / 238 | 45 / 54 | 188 | 157 | 96 | 18.6 / 21.5 | 14; 20; 19 |
| 2afe3ee | 1 | 146 / 201 | 60 / 82 | 140 | 75 | 24 | 13.1 / 42.6 | 4,129; 6,619; 186 |
| | 2 | 158 / 146 | 52 / 77 | 208 | 127 | 86 | 5.4 / not reached | 37; 40 |
| | 3 | 160 / 157 | 55 / 76 | 172 | 128 | 85 | 6.4 / not reached | 34; 42 |

We count a loaded run as unusable if its p99 reached a second. In round 1, cc434d3a became overloaded only once its rebalance had begun, so we cannot exclude that the move contributed.

MinIO decommissioned 143, 272 and 133 versions a second, at 55, 37 and 43 ms of CPU time each. Our timeout of 130 s ended the first run during its move, and the third before its audit.
The second's audit found 92 lost versions, and 55 version IDs that two writes had returned. We did not examine them.

## The peak rates again

Those peak rates looked over a fifth lower than f5cd6ea's, so they were repeated alone on another machine. The host disturbed the first pair.

| Four alternating runs | Listed | GET | Its CPU, µs | PUT | Its CPU, µs |
|---|---|---|---|---|---|
| f5cd6ea | 130, 166, 159, 175 | 102, 127, 137, 143 | 180, 152, 147, 142 | 58, 84, 92, 90 | 305, 215, 205, 206 |
| cc434d3a | 145, 153, 152, 156 | 75, 108, 116, 120 | 226, 196, 187, 182 | 46, 72, 73, 76 | 358, 278, 268, 266 |

**GETs are 15% slower and PUTs 17%, in place of [the earlier 9%](request-cost-2.md).** cc434d3a takes about the CPU time that 81e418b8 took, 186 and 266 µs, while f5cd6ea is faster than in that series.
So the 9% may have been too low, and no later commit at fault. We did not run 81e418b8 again. [log-admission](log-admission.md#against-f5cd6ea-at-50000-requests-a-second) has a profile of the difference.
