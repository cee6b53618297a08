#!/usr/bin/env python3
# Usage: record_profile.py NAME POOLSTORE PORT POOLBENCH record|stat CASE...
import sys,subprocess,time,re,os,signal,pickle,collections,threading
name,binary,port,cpus,mode=sys.argv[1:6]; cases=sys.argv[6:]
D=float(os.environ.get('D',3))
p=subprocess.Popen([cpus,'serve',*cases,'--binary',binary,'--connections',os.environ.get('C','2048'),'--duration',f'{D}s','--versions',os.environ.get('V','300000'),'--rate',os.environ.get('R','40000'),'--base-port',port],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
def kids():
    return subprocess.run(['pgrep','-P',str(p.pid)],capture_output=True,text=True).stdout.split()
time.sleep(2.5)
while len(kids())<18: time.sleep(.2)
pids=','.join(kids())
perf=None;t0=time.monotonic()
if mode=='record': perf=subprocess.Popen(['perf','record','-q','-g','-F','999','-k','CLOCK_MONOTONIC','-o',name+'.data','-p',pids])
if mode=='stat':
    ev='task-clock,context-switches,cpu-migrations,page-faults,raw_syscalls:sys_enter,'+','.join('syscalls:sys_enter_'+s for s in 'read write recvfrom sendto futex epoll_pwait nanosleep sched_yield fdatasync pread64 pwrite64 madvise tgkill openat'.split())
    perf=subprocess.Popen(['perf','stat','-x,','-I','100','-e',ev,'-o',name+'.stat','-p',pids])
steals=[]
def sample_steal():
    while True: steals.append(int(open('/proc/stat').readline().split()[8])); time.sleep(.1)
def read_steal(): return (steals[-1]-steals[-min(len(steals),26)])/250
threading.Thread(target=sample_steal,daemon=True).start()
win={}
for l in p.stdout:
    m=re.match(r'([\w-]+):\s+(\d+) ',l)
    if m: win[m[1]]=(time.monotonic()-D,time.monotonic()-.3,float(m[2])); print(m[1],m[2],re.search(r'\d+ us',l)[0],'steal',read_steal(),flush=True)
    elif 'seed' not in l and 'starting' not in l: print(l,end='')
if perf: perf.send_signal(signal.SIGINT); perf.wait()
if mode=='stat':
    for c,(a,b,r) in win.items():
        s=collections.Counter();ts=set()
        for l in open(name+'.stat'):
            f=l.strip().split(',')
            if len(f)>3 and a<t0+float(f[0])<b and f[1][0]!='<': s[f[3].replace('syscalls:sys_enter_','')]+=float(f[1]); ts.add(f[0])
        n=r*(b-a); print(name,c,' '.join(f'{k}={v/n:.2f}' for k,v in s.items() if v/n>.005))
if mode=='record':
    out=subprocess.run(['perf','script','-i',name+'.data','-F','time,ip,sym','--no-inline'],capture_output=True,text=True).stdout
    res={c:collections.Counter() for c in win}
    for blk in out.split('\n\n'):
        ls=blk.strip().split('\n')
        if len(ls)<2: continue
        t=float(ls[0].strip(' :'))
        for c,(a,b,r) in win.items():
            if a<t<b: res[c][tuple(l.split(None,1)[-1].replace('github.com/poolstore/poolstore/internal/','@').replace('github.com/cockroachdb/','') for l in ls[1:])]+=1e3/(r*(b-a))
    pickle.dump(res,open(name+'.pk','wb')); os.remove(name+'.data')
