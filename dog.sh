# One step for each call.
echo >>../n
f() { t=$1; shift; DOG=$PWD/$t.dog timeout 400 bench/scripts/full_size --out $t.json "$@" 2>&1 | grep -v ' left$' | cut -c1-170 | tail -4 >$t.txt; python3 dog.py $t >>$t.txt 2>&1; head -c 1990 $t.txt; }
more() { tail -c +1991 $1.txt | head -c 1990; }
case $(wc -l <../n) in
1) f l --data /var/tmp/fs --cold 0 load >/dev/null; f c --data /var/tmp/fs --cold 0 --seconds 45 yard;;
2) (sleep 18; perf record -o p.data -e cpu-clock -F 199 -a sleep 3 >/dev/null 2>&1) & f t --data /var/tmp/fs --cold 0 --seconds 10 --warmup 10 --clients 10000 --load 3 --case 'yard --checks 0' yard; wait;;
3) for c in 0-7 8-31; do perf report -i p.data -C $c --sort comm,sym --stdio 2>/dev/null | grep -v '^#' | tr -s ' ' | sed 's/strake:://g' | cut -c1-75 | head -9; done; python3 -c "
import json;r=json.load(open('t.json'));print(r['per_transaction'],r['edit'])" | tr -d "' " | cut -c1-700;;
4) f l --data /var/tmp/fs load >/dev/null; f y --data /var/tmp/fs --seconds 45 yard;;
5) more y;;
6) NOPURGE=1 f n --data /var/tmp/fs --seconds 40 yard;;
esac
true
