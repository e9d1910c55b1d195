package api

// AlarmManagerClock means that a manager's clock disagrees with those of the others.
const AlarmManagerClock AlarmKind = "manager-clock"
