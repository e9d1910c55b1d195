package doctor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const minFreeMiB = 1024

func checkKeyMode(keyFile string) Finding {
	const check = "private key"
	info, err := os.Stat(keyFile)
	if err != nil {
		return newFinding(check, Failed, "%v", err)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return newFinding(check, Failed, "%s has mode %04o, must be 0600", keyFile, mode)
	}
	return newFinding(check, Passed, "only its owner can read %s", keyFile)
}

func checkValidity(certificateFile string, now time.Time) Finding {
	const check = "certificate"
	certificate, err := pki.LoadCertificate(certificateFile)
	switch {
	case err != nil:
		return newFinding(check, Failed, "%v", err)
	case now.Before(certificate.NotBefore):
		return newFinding(check, Failed, "valid from %s, but the clock of this host reads %s",
			certificate.NotBefore.Format(time.RFC3339), now.Format(time.RFC3339))
	case certificate.NotAfter.Sub(now) < api.CertificateWarningPeriod:
		return newFinding(check, Warning, "expires on %s; run 'treecast renew'", certificate.NotAfter.Format(time.DateOnly))
	default:
		return newFinding(check, Passed, "valid until %s", certificate.NotAfter.Format(time.DateOnly))
	}
}

// checkDataDirectory checks directory, or the nearest ancestor in which the node would create it.
func checkDataDirectory(directory string) Finding {
	const check = "data directory"
	var filesystem unix.Statfs_t
	err := unix.Statfs(directory, &filesystem)
	if parent := filepath.Dir(directory); errors.Is(err, fs.ErrNotExist) && parent != directory {
		return checkDataDirectory(parent)
	}
	if err == nil {
		err = unix.Access(directory+"/", unix.W_OK|unix.X_OK) // the slash rejects a regular file
	}
	if err != nil {
		return newFinding(check, Failed, "%s is not writable: %v", directory, err)
	}
	result, freeMiB := Passed, filesystem.Bavail*uint64(filesystem.Bsize)>>20
	if freeMiB < minFreeMiB {
		result = Warning
	}
	return newFinding(check, result, "%s is writable and has %d MiB free", directory, freeMiB)
}
