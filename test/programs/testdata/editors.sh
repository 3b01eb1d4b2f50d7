# Each way to save a file: the other mount sees the new content at once, and the
# inode, its other link and an open descriptor fare as on a local disk.
edit_with_vim() { vim -u NONE -i NONE -N -es -c "set $1" -c '%s/old/new/' -c wq document; }
save_by_vim_rename() { edit_with_vim 'writebackup backupskip= backupcopy=no swapfile'; }
save_by_vim_overwrite() { edit_with_vim 'backup backupskip= backupcopy=yes swapfile'; }
save_by_sed() { sed -i s/old/new/ document; }
save_by_truncation() { echo new >document; }
# Emacs locks with a dangling symlink and renames the original to a backup.
save_like_emacs() {
	ln -s user@host.1234 '.#document'
	readlink "$B/$save/.#document"
	mv document document~
	echo new >document
	chmod --reference=document~ document
	rm '.#document'
}
# GLib and most IDEs flush a temporary file and rename it over the original.
save_by_replacement() {
	echo new | dd of=.document.tmp conv=excl,fsync status=none
	cp --attributes-only --preserve=all document .document.tmp
	mv .document.tmp document
}

for save in save_by_{vim_rename,vim_overwrite,sed,truncation,replacement} save_like_emacs; do
	mkdir "$A/$save"
	cd "$A/$save"
	echo old >document
	chmod 640 document
	chown 1234:5678 document
	ln document link
	exec 3<"$B/$save/document"
	"$save"
	cd "$B/$save"
	assert_equal new "$(<document)"
	echo "$save: descriptor $(cat <&3), link $(<link), $(stat -c '%a %u:%g %h' document)," $(ls -A)
done
