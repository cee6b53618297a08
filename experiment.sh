#!/bin/bash
# experiment.sh PER_RUN VARIANT...: each call runs the next PER_RUN variants, such as P=2,POLL=1000.
n=$(cat /tmp/counter 2>/dev/null || echo 0); per=$1; shift; echo $((n+per)) > /tmp/counter
for v in "${@:n+1:per}"; do
  echo -n "$v: "
  env AWS_EC2_METADATA_DISABLED=true $(echo "X_$v" | sed 's/,/ X_/g;s/X_GO/GO/g') timeout 60 ${B:-/tmp/bin}$([[ $v == *PGO* ]] && echo -pgo)/poolbench serve ${CASES:-get put steady-mix} --connections 2048 --versions 150000 --duration ${DUR:-3s} --base-port 12000 $ARGS 2>&1 |
    awk '/requests\/s/{printf "%s %dk %.1f/%.0fms %s+%sus | ", $1, $2/1000, $5, $8, $14, $18} /FAILED|rror/{print}'; echo
done
