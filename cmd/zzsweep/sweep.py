import os,subprocess,random,time
from concurrent.futures import ThreadPoolExecutor as P
L=open('cmd/zzsweep/variants').read().strip('\n').split(';'); base,V=L[0],L[1:]
S=lambda t,x,n:[f'{t} {s} x{x}' for s in range(201,201+n)]
G=dict(c=['cost266 204 x1.2','cost266 202 x1.13'],b=['big 17 .73'],g=['cost266 peak 1.82'],p=['palomar peak .78'],P=['palomar peak 1','palomar 203 x1.3'],s=['small peak 1']*8)
if 'DAY' in base: G={'d':['palomar day .86'],**G}
salt=str(random.randrange(1000)); t0=time.time()
def run(v,c,i):
    try:
        if time.time()-t0>58: return
        o=subprocess.run(['./z']+c.split(),env=dict(os.environ,GOMAXPROCS='1',GOGC='400',SALT=salt+str(i),**dict(x.split('=') for x in (base+' '+v).split())),capture_output=True,text=True,timeout=64-(time.time()-t0)).stdout.split()
        return dict(zip(o[::2],map(float,o[1::2])))
    except Exception: pass
with P(32) as p: R=[{g:[p.submit(run,v,c,i) for i,c in enumerate(cs)] for g,cs in G.items()} for v in V]
print('hard peak p b [d]|detour P s bigmean|primary|ms P b')
for v,r in zip(V,R):
    def m(g,k):
        try: return sum(f.result()[k] for f in r[g])/len(r[g])
        except Exception: return -1
    print(v+':',*['%.2f'%m(g,'refused') for g in 'cgjpbd' if g in G],'|%.1f %.1f %.0f|%.0f|%.0f %.0f'%(m('P','detour'),m('s','detour'),m('b','mean'),m('P','primary'),m('P','ms'),m('b','ms')))
