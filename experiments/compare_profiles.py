import sys,re,collections
def load(n):
    log=open(n+'.log').read(); rate=float(re.search(r'(\d+) requests/s',log)[1]); us=float(re.search(r'(\d+) us server',log)[1])
    cum=collections.Counter(); own=collections.Counter(); t=0
    for blk in open(n+'.txt').read().split('\n\n'):
        fs=[l.split(None,1)[-1].replace('github.com/poolstore/poolstore/internal/','@').replace('github.com/cockroachdb/','') for l in blk.strip().split('\n')[1:]]
        if not fs: continue
        t+=1
        fs=[re.sub(r'^@(catalog|extent)[a-z/]*\.',r'@\1.',f) for f in fs]
        for f in set(fs): cum[f]+=1
        o=next((f for f in fs if f[0]=='@'),None) or ('ROOT '+fs[-2 if len(fs)>1 else 0])
        own[o]+=1
    pk=collections.Counter()
    for k,v in own.items(): pk[k.split('.')[0] if k[0]=='@' else k]+=v
    return [{k:v*us/t for k,v in c.items()} for c in (pk,own,cum)]
a,b=load(sys.argv[1]),load(sys.argv[2])
for x,y,n in zip(a,b,(22,45,int(sys.argv[3]) if len(sys.argv)>3 else 0)):
    ks=sorted(set(x)|set(y),key=lambda k:-(max(x.get(k,0),y.get(k,0)) if n==22 else y.get(k,0)))[:n]
    for k in ks: print('%6.1f %6.1f %s'%(x.get(k,0),y.get(k,0),k[:90]))
    print()
