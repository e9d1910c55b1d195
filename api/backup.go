package api

// RouteGetHistoryBackup returns one page of the stored history, as application/octet-stream.
// Its QueryAfter is the hexadecimal key with which the previous page ends.
var RouteGetHistoryBackup = Route{"GET", "/v1/backup/history", RoleAdmin}
