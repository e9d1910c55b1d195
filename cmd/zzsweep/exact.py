import json,sys
t=json.load(open('w/small.topology.json'));R={r['id'] for r in t['relays']};D={}
for l in t['links']: D.setdefault(l['a'],{})[l['b']]=D.setdefault(l['b'],{})[l['a']]=l['delay_ms']
def solve(s,rs):
    P={};B={};best=[27.0]
    nb=lambda v:[u for u in D[v] if u in R or u==s]
    def path(T,v):
        o=[]
        while v in T and T[v]!=s:
            v=T[v]
            if v in o: return None
            o.append(v)
        return o
    def prim():
        for r in rs:
            p=path(P,r)
            if p is None: return
            v=(p or [r])[-1]
            if v not in P:
                for u in nb(v): P[v]=u;prim();del P[v]
                return
        A={v:set(path(P,v))|{v} for v in P};A[s]=set();back(A)
    def back(A):
        todo=None;w=0
        for v in P:
            by=P[v] if P[v]!=s else v;u=v;d=0
            while 1:
                if u not in B: todo=todo or u;break
                if B[u]==by: return
                d+=D[u][B[u]];u=B[u]
                if d>=best[0]-1e-9: return
                if u in A and by not in A[u]: break
            w=max(w,d)
        for r in rs:
            p=path(B,r)
            if p is None or A[r]&set(p): return
            v=(p or [r])[-1]
            if v not in B: todo=todo or v
        if not todo: best[0]=w;return
        for u in nb(todo):
            if u!=P.get(todo): B[todo]=u;back(A);del B[todo]
    prim();return best[0]
for l in open('w/small-peak.jsonl'):
    e=json.loads(l)
    if e['op']=='create' and e['id'] in('s0','s2','s6','s8'): print(e['id'],solve(e['source'],e['receivers']),flush=True)
