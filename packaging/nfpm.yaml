# packaging/build runs nfpm in a directory where usr/ is the tree to install.
name: nelfs
version: ${VERSION}
arch: ${GOARCH}
section: net
maintainer: The nelfs project
description: |
  Remote file service that behaves like a local disk
  A mount forwards each file call to a server, which executes it as the calling
  user, exactly once, through retries, pauses and power loss.
umask: 0o022
contents:
  - {src: usr/bin/nelfs, dst: /usr/bin/nelfs}
  - {src: ../bin/nelfs, dst: /usr/sbin/mount.nelfs, type: symlink, file_info: {mode: 0o777}}
  - {src: ../bin/nelfs, dst: /usr/sbin/umount.nelfs, type: symlink, file_info: {mode: 0o777}}
  - {src: usr/lib/libnelfs.so, dst: /usr/lib/}
  - {src: usr/lib/systemd/system/*, dst: /usr/lib/systemd/system/}
  - {src: usr/share/bash-completion/completions/nelfs, dst: /usr/share/bash-completion/completions/}
  - {src: usr/share/fish/vendor_completions.d/nelfs.fish, dst: /usr/share/fish/vendor_completions.d/}
  - {src: usr/share/zsh/site-functions/_nelfs, dst: /usr/share/zsh/site-functions/_nelfs, packager: rpm}
  - {src: usr/share/zsh/site-functions/_nelfs, dst: /usr/share/zsh/vendor-completions/_nelfs, packager: deb}
  - {src: usr/share/man/man1/*, dst: /usr/share/man/man1/}
  - {src: usr/share/man/man8/*, dst: /usr/share/man/man8/}
  - {src: usr/share/doc/nelfs, dst: /usr/share/doc/nelfs, type: tree}
  - {src: usr/share/nelfs, dst: /usr/share/nelfs, type: tree}
scripts:
  postinstall: postinstall
  preremove: preremove
