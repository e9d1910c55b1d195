# packaging/build sets the variables and stages the files.
name: treecast
arch: ${GOARCH}
version: ${VERSION}
section: net
maintainer: Treecast maintainers <treecast@palomar-broadcast.example>
homepage: https://github.com/palomar-broadcast/treecast
description: |
  Live video over reserved multicast trees with preplanned backups
  One binary runs the managers, relays and gateways of an overlay network,
  operates it from a shell, and emulates it on one host.
depends: [passwd]
umask: 0o022
contents:
  - {type: tree, src: dist/root/usr, dst: /usr}
scripts:
  postinstall: packaging/postinstall
  preremove: packaging/preremove
