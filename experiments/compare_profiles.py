#!/usr/bin/env python3
import sys,pickle,collections,re
a,b,case,mode,n=sys.argv[1:6]; flt=sys.argv[6] if len(sys.argv)>6 else None
def load(x):
    c=collections.Counter()
    for fs,v in pickle.load(open(x+'.pk','rb'))[case].items():
        if flt and not any(re.search(flt,f) for f in fs): continue
        fs=[re.sub(r'^@(catalog|extent)[a-z/]*\.',r'@\1.',f).replace('@fastpath','@httpserver') for f in fs]
        own=next((f for f in fs if f[0]=='@'),None) or 'ROOT '+fs[-2 if len(fs)>1 else 0]
        ks={'cum':set(fs),'own':[own],'pkg':[own.split('.')[0] if own[0]=='@' else own],'leaf':[fs[0]]}[mode]
        for k in ks:c[k]+=v
        c['TOTAL']+=v
    return c
x,y=load(a),load(b)
n=int(n)
key=(lambda k:-max(x[k],y[k])) if n>0 else (lambda k:-abs(x[k]-y[k]))
for k in sorted(set(x)|set(y),key=key)[:abs(n)]: print('%.1f %.1f %s'%(x[k],y[k],re.sub(r'.*/|[(*)@]|runtime','',k)[-28:]),end=';')
print()
