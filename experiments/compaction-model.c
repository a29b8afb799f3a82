// A model of the log under overwrites. It prints how many records compaction moves for each write.
// Usage: model KEYS SEGMENTS ZIPF SIZE POLICY BURST. SIZE is the log's over its live bytes. POLICY 0 is greedy, 3 the store's.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int N,S,*where,**keys,*fill,*live,*used,head,nseg,MAX; double *born,now; long moved; 
void open_(){for(int i=0;;i++)if(!used[i]){head=i;used[i]=1;fill[i]=live[i]=0;born[i]=0;nseg++;return;}}
void put(int k,double t){ if(fill[head]==S){born[head]=now;open_();} if(where[k]>=0)live[where[k]/S]--; where[k]=head*S+fill[head]; keys[head][fill[head]++]=k; live[head]++;}
double theta; int *perm;
int pick(){ double u=drand48(); if(theta==0)return u*N; double x=pow(u*(pow(N+1,1-theta)-1)+1,1/(1-theta)); int r=x-1; return perm[r>=N?N-1:r];}
int main(int c,char**v){ N=atoi(v[1]); int segs=atoi(v[2]); theta=atof(v[3]); double over=atof(v[4]); int policy=atoi(v[5]); double hyst=atof(v[6]); S=N/segs; MAX=segs*6;
 where=malloc(4*N);perm=malloc(4*N);memset(where,-1,4*N);keys=malloc(8*MAX);fill=calloc(4,MAX);live=calloc(4,MAX);used=calloc(4,MAX);born=calloc(8,MAX);for(int i=0;i<MAX;i++)keys[i]=malloc(4*S);
 for(int i=0;i<N;i++){int j=drand48()*(i+1);perm[i]=perm[j];perm[j]=i;} open_(); for(int i=0;i<N;i++)put(i,0);
 long W=24L*N,w=0,w0=0; int half=0;
 while(w<W){ if(!half&&w>W/2){half=1;moved=0;w0=w;} put(pick(),now); now=++w;
  if(nseg>over*segs){ long m0=moved; do{ int b=-1;double bs=-1; for(int i=0;i<MAX;i++)if(used[i]&&i!=head){double u=live[i]/(double)S,a=now-born[i]+1; if(u>0.8&&policy<10)continue; int p=policy%10;
     double s=p==0?1-u:p==1?(1-u)*a/(1+u):p==2?(1-u)*a/(u+1e-9):(1-u)*sqrt(a)/(u+1e-9); if(s>bs)bs=s,b=i;} if(b<0)break;
    for(int j=0;j<S;j++){int k=keys[b][j]; if(where[k]==b*S+j){put(k,0); if(++moved%5==0){put(pick(),now);now=++w;}}} used[b]=0;nseg--;
   }while(nseg>over*segs-hyst);} }
 printf("%.3f ",moved/(double)(w-w0));}
