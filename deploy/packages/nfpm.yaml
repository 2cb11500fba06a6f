name: paddock
version: ${VERSION}
arch: ${ARCH}
section: admin
maintainer: lease-fenced-shared-filesystem-on-replic maintainers <maintainers@users.noreply.lease-fenced-shared-filesystem-on-replic.example>
description: A shared filesystem for render farms
scripts:
  postinstall: deploy/packages/postinstall
contents:
  - {src: bin/paddock, dst: /usr/bin/paddock}
  - {src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/}
  - {src: out/packages/stage/man/*, dst: /usr/share/man/man8/}
  - {src: out/packages/stage/bash, dst: /usr/share/bash-completion/completions/paddock}
  - {src: out/packages/stage/fish, dst: /usr/share/fish/vendor_completions.d/paddock.fish}
  - {src: out/packages/stage/zsh, dst: /usr/share/zsh/vendor-completions/_paddock, packager: deb}
  - {src: out/packages/stage/zsh, dst: /usr/share/zsh/site-functions/_paddock, packager: rpm}
  - {src: CHANGELOG.md, dst: /usr/share/doc/paddock/CHANGELOG.md}
  - {src: deploy/prometheus/alerts.yml, dst: /usr/share/paddock/alerts.yml}
  - {src: /usr/bin/paddock, dst: /usr/sbin/mount.paddock, type: symlink}
