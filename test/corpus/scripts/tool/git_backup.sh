# Configuration backups with git, rsync and tar.
set -e
git init -q -b main configurations
for router in 1 2 3; do
    seq "$RANDOM" > "configurations/router$router"
    git -C configurations add .
    git -C configurations -c user.name=backup -c user.email=backup@localhost commit -q -m "Save router$router"
done
git clone -q --no-local configurations mirror
git -C mirror log --oneline --stat
rsync -a --stats --exclude .git mirror/ copy/
tar czf backup.tgz copy
cksum backup.tgz
