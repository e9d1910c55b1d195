package udpsocket

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// hostLimits has the setting behind each error that opening and polling a receiving socket can return.
var hostLimits = map[unix.Errno]string{
	unix.EMFILE: "raise the process's limit of open files, LimitNOFILE",
	unix.ENFILE: "raise fs.file-max",
	unix.ENOSPC: "raise fs.epoll.max_user_watches",
	unix.EACCES: "a port below net.ipv4.ip_unprivileged_port_start needs CAP_NET_BIND_SERVICE",
}

// NameHostLimit adds the limit of the host that has caused err, if any, to its text.
func NameHostLimit(err error) error {
	if errno, found := errors.AsType[unix.Errno](err); found && hostLimits[errno] != "" {
		return fmt.Errorf("%w (%s)", err, hostLimits[errno])
	}
	return err
}
