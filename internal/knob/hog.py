# hog.py DELAY COUNT SECONDS CORES: real-time busy loops on CORES cores for SECONDS, every 3 s
import os,sys,time
d,n,s,c=map(float,sys.argv[1:]); t=time.time()+d
for i in range(int(c)):
  if os.fork()==0:
    os.sched_setscheduler(0,os.SCHED_FIFO,os.sched_param(1)); os.sched_setaffinity(0,[i])
    for k in range(int(n)):
      time.sleep(max(0,t+3*k-time.time()))
      while time.time()<t+3*k+s: pass
    os._exit(0)
for i in range(int(c)): os.wait()
