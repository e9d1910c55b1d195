// Package roofline holds the benchmarks of the work that no encrypted UDP relay can
// avoid: the cipher and the kernel's sockets. Each reports the time for one packet.
package roofline
