#!/usr/bin/env python3
"""Usage: compare_variants.py POOLBENCH POOLSTORE CASES VARIANT...

Runs `poolbench serve` once for each VARIANT, a comma-separated list of NAME=VALUE environment variables.
Prints each case's rate, server CPU, latency, and the machine's context switches for each request and idle and stolen cores.
"""
import os, re, subprocess, sys, threading, time

generator, binary, cases = sys.argv[1:4]
duration = float(os.environ.get('DURATION', 3))
samples = []

def sample_counters():
    while True:
        text = open('/proc/stat').read()
        fields = [int(field) for field in text.split('\n')[0].split()[1:]]
        samples.append((time.monotonic(), int(re.search(r'ctxt (\d+)', text)[1]), fields[3] + fields[4], fields[7]))
        time.sleep(0.1)

threading.Thread(target=sample_counters, daemon=True).start()
for variant in sys.argv[4:]:
    environment = dict(os.environ, **dict(pair.split('=') for pair in variant.split(',') if '=' in pair))
    process = subprocess.Popen([generator, 'serve', *cases.split(','), '--binary', os.path.abspath(binary), '--base-port', '16000',
        '--connections', environment.get('CONNECTIONS', '2048'), '--duration', f'{duration}s', '--versions', environment.get('VERSIONS', '300000')],
        env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    results = []
    for line in process.stdout:
        match = re.match(r'([\w-]+):\s+(\d+) requests/s, p50 (\S+) ms, p99 (\S+) ms.*each: (\d+) us', line)
        if match:
            now = time.monotonic()
            window = [sample for sample in samples if now - duration < sample[0] < now - 0.3]
            seconds, switches, idle, stolen = (last - first for first, last in zip(window[0], window[-1]))
            results.append(f'{match[1]} {match[2]}/s {match[5]}us {match[3]}/{match[4]}ms cs{switches / seconds / int(match[2]):.2f} '
                f'idle{idle / seconds / 100:.1f} st{stolen / seconds / 100:.1f}')
        elif 'seed' not in line and 'starting' not in line:
            results.append(line[:150])
    print(variant, ' | '.join(results), flush=True)
