/*
 * The witness protocol (I6), as docs/internals/consensus.md describes it.
 *
 * Nodes 0 to 2 are replicas, and nodes 3 and 4 are relays. The witnesses change
 * once, from OLD_MEMBERS to NEW_MEMBERS. A round reaches its nodes one at a time,
 * interleaved with all other rounds and faults, and may never reach some.
 *
 * Raft is over-approximated, because a rolled-back disk forgets terms and votes:
 * any replica may campaign in any term above its last entry and needs no votes,
 * a follower obeys any leader whose term is not below its last entry, and a
 * commit needs no follower. RAFT_MAJORITIES restores the two majority rules, so
 * that the counterexample of a broken variant does not rest on their absence.
 *
 * The assertions are in append_entry and finish_save. model_test.go runs the
 * model and each broken variant.
 */

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_LOG_LENGTH
#define MAX_LOG_LENGTH 2
#endif
#ifndef MAX_CAMPAIGN_COUNT
#define MAX_CAMPAIGN_COUNT 2
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif

#ifndef WITH_CHANGE /* of the witnesses */
#define WITH_CHANGE 1
#endif
#ifndef WITH_SUBSTITUTION /* of the replicas for the witnesses */
#define WITH_SUBSTITUTION 1
#endif

#define REPLICA_COUNT 3
#define RELAY_COUNT 2
#define WITNESS_COUNT 5
#define ALL_REPLICAS 7 /* nodes 0, 1 and 2 */
#define OLD_MEMBERS 25 /* nodes 0, 3 and 4 */
#define NEW_MEMBERS 22 /* nodes 1, 2 and 4 */

#define BIT(node) (1 << (node))
#define HAS_TWO_BITS(mask) (((mask) & ((mask) - 1)) != 0) /* a majority of three */
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The witness configuration that is in effect from an entry on. */
#define OLD 0
#define JOINT 1
#define NEW 2

/* The campaign number stands for an entry's content. Zero is no entry. */
#define ENTRY(term, configuration, campaign) ((term) * 16 + (configuration) * 4 + (campaign))
#define TERM_OF(entry) ((entry) / 16)
#define LAST_ENTRY(r) (disk[r].length == 0 -> 0 : disk[r].entry[disk[r].length - 1])
#define LAST_TERM(r) TERM_OF(LAST_ENTRY(r))
#define LAST_POSITION(r) (LAST_TERM(r) * 8 + disk[r].length)
#define CONFIGURATION(r) (LAST_ENTRY(r) / 4 % 4)

#define FOLLOWER 0
#define CLAIMING 1
#define LEADING 2 /* the log ends in an entry that this term has not committed */
#define SAVING 3
#define COMMITTED 4

typedef Log { byte length; byte entry[MAX_LOG_LENGTH] }

typedef Process {
	byte state, term, campaign;
	bool is_substituting;
	/* The nodes that accepted this round: as an old member, as a new member, and in any incarnation. */
	byte old_accepted, new_accepted, any_accepted;
	/* The replicas that had not restarted when any_accepted was complete, and those that have since they accepted. */
	byte confirmed, restarted;
	/* The committed length at the start of this round, which a read must see. */
	byte read_length
}

Log disk[REPLICA_COUNT];
Process process[REPLICA_COUNT];
byte mark_term[WITNESS_COUNT], mark_position[WITNESS_COUNT];
/* The members that still run in their recorded incarnation. */
byte old_intact = OLD_MEMBERS, new_intact;
bool new_members_selected;

Log committed;
/* Set when no disk holds the committed log. Replicas cannot substitute for witnesses then. */
bool every_copy_lost;
byte campaign_count, restart_count;

#define MAY_RESTART (restart_count < MAX_RESTART_COUNT)

hidden byte i, j, count, is_equal, is_stored_compatible;

/* Sets count to the number of disks that start with the committed log. */
inline count_holders() {
	count = 0;
	for (j : 0 .. REPLICA_COUNT - 1) {
		is_equal = true;
		for (i : 1 .. committed.length) { is_equal = is_equal && disk[j].entry[i - 1] == committed.entry[i - 1] }
		count = count + is_equal
	}
}

inline enter_state(next) {
	process[self].state = next;
	process[self].is_substituting = false;
	process[self].old_accepted = 0;
	process[self].new_accepted = 0;
	process[self].any_accepted = 0;
	process[self].confirmed = 0;
	process[self].restarted = 0;
	process[self].read_length = (next == SAVING -> committed.length : 0)
}

/* witness.Quorum */

#ifdef BREAK_JOINT_CONSENSUS
#define HAS_MAJORITIES(old, new) (CONFIGURATION(self) == OLD -> HAS_TWO_BITS(old) : HAS_TWO_BITS(new))
#else
#define HAS_MAJORITIES(old, new) \
	((CONFIGURATION(self) == NEW || HAS_TWO_BITS(old)) && (CONFIGURATION(self) == OLD || HAS_TWO_BITS(new)))
#endif

#ifdef BREAK_ALL_REPLICAS
#define HAS_REPLICAS HAS_TWO_BITS(process[self].any_accepted & ALL_REPLICAS)
#else
#define HAS_REPLICAS ((process[self].any_accepted & ALL_REPLICAS) == ALL_REPLICAS)
#endif

#ifdef BREAK_MEMBER_NODES
#define HAS_MEMBER_NODES true
#else
#define HAS_MEMBER_NODES HAS_MAJORITIES(process[self].any_accepted & OLD_MEMBERS, process[self].any_accepted & NEW_MEMBERS)
#endif

#ifdef BREAK_CONFIRMATION
#define IS_CONFIRMED true
#elif defined BREAK_ALL_REPLICAS
#define IS_CONFIRMED HAS_TWO_BITS(process[self].confirmed)
#else
#define IS_CONFIRMED (process[self].confirmed == ALL_REPLICAS)
#endif

#define HAS_SUBSTITUTES (HAS_REPLICAS && HAS_MEMBER_NODES && !every_copy_lost)
#define HAS_INTACT_MAJORITIES HAS_MAJORITIES(process[self].old_accepted, process[self].new_accepted)
#define HAS_QUORUM (HAS_INTACT_MAJORITIES || (HAS_SUBSTITUTES && IS_CONFIRMED))

/* witness.Handler */

#ifdef BREAK_UNIQUE_CLAIM
#define ACCEPTS_CLAIM(node, term) (term >= mark_term[node])
#else
#define ACCEPTS_CLAIM(node, term) (term > mark_term[node])
#endif

/* A replica's own witness must accept a request before any other is asked. */
#ifdef BREAK_OWN_WITNESS
#define ASKS_ITSELF_FIRST false
#else
#define ASKS_ITSELF_FIRST true
#endif

#ifdef BREAK_VOTE_GATE
#define REACHES(position) true
#else
#define REACHES(position) (LAST_POSITION(self) >= (position))
#endif

/* A relay's saved table may be empty, so only replicas report a stored position. */
#define STORED(node) (node < REPLICA_COUNT -> LAST_POSITION(node % REPLICA_COUNT) : 0)

/*
 * A mark only ever forbids steps, so it suffices to explore rounds that aim at
 * one of the two kinds of quorum, reach no node that does not count for it, and
 * are not abandoned once they have reached one.
 */
#define SELECT_OLD(mask) (CONFIGURATION(self) != NEW -> (mask) : 0)
#define SELECT_NEW(mask) (CONFIGURATION(self) != OLD -> (mask) : 0)
#define COUNTING_NODES (process[self].is_substituting -> \
	ALL_REPLICAS | SELECT_OLD(OLD_MEMBERS) | SELECT_NEW(NEW_MEMBERS) : SELECT_OLD(old_intact) | SELECT_NEW(new_intact))
#define ACCEPTED_NODES (process[self].old_accepted | process[self].new_accepted | process[self].any_accepted)
#define IS_NEEDED(node) ((BIT(node) & COUNTING_NODES & ~ACCEPTED_NODES) != 0 && !HAS_INTACT_MAJORITIES && !HAS_SUBSTITUTES)

inline start_substitution() {
	d_step {
		WITH_SUBSTITUTION && (process[self].state == CLAIMING || process[self].state == SAVING) && ACCEPTED_NODES == 0 ->
		process[self].is_substituting = true
	}
}

inline record_acceptance(node) {
	if
	:: process[self].is_substituting ->
		process[self].any_accepted = process[self].any_accepted | (is_stored_compatible -> BIT(node) : 0)
	:: else ->
		process[self].old_accepted = process[self].old_accepted | SELECT_OLD(BIT(node) & old_intact);
		process[self].new_accepted = process[self].new_accepted | SELECT_NEW(BIT(node) & new_intact)
	fi
}

#define HAS_ACCEPTED(node) (ASKS_ITSELF_FIRST && node == self)

/* A response that would fail the round is treated as lost. */
inline send_request(node) {
	if
	:: d_step {
		process[self].state == CLAIMING && IS_NEEDED(node) &&
		(HAS_ACCEPTED(node) || (ACCEPTS_CLAIM(node, process[self].term) && REACHES(mark_position[node]))) ->
		mark_term[node] = MAX(mark_term[node], process[self].term);
		is_stored_compatible = REACHES(STORED(node));
		record_acceptance(node)
	}
	:: d_step {
		process[self].state == SAVING && IS_NEEDED(node) && (HAS_ACCEPTED(node) || process[self].term >= mark_term[node]) ->
		mark_term[node] = MAX(mark_term[node], process[self].term);
		mark_position[node] = MAX(mark_position[node], LAST_POSITION(self));
		is_stored_compatible = STORED(node) / 8 <= process[self].term;
		record_acceptance(node)
	}
	fi
}

#ifdef BREAK_SECOND_ACCEPTANCE
#define STILL_ACCEPTS(r) true
#else
#define STILL_ACCEPTS(r) \
	(process[self].term >= MAX(mark_term[r], LAST_TERM(r)) && (process[self].state == SAVING || REACHES(LAST_POSITION(r))))
#endif

inline confirm_substitution(replica_id) {
	d_step {
		HAS_SUBSTITUTES && !IS_CONFIRMED && process[self].restarted == 0 && STILL_ACCEPTS(replica_id) ->
		process[self].confirmed = process[self].confirmed | BIT(replica_id)
	}
}

/* The vote gate and the commit gate of package replica */

#ifdef RAFT_MAJORITIES
#define GRANTS_VOTE(r) (LAST_POSITION(self) >= LAST_POSITION(r))
#define HAS_STORED(r) (disk[r].entry[disk[self].length - 1] == LAST_ENTRY(self))
#else
#define GRANTS_VOTE(r) true
#define HAS_STORED(r) true
#endif
#define PEER(offset) ((self + offset) % REPLICA_COUNT)

#ifdef BREAK_COMMIT_GATE
#define IS_WITNESSED true
#else
#define IS_WITNESSED HAS_QUORUM
#endif

inline start_claim(new_term) {
	d_step {
		(campaign_count > 0 || self != 2) && /* Replicas 1 and 2 are symmetric. */
		campaign_count < MAX_CAMPAIGN_COUNT && new_term <= MAX_TERM && new_term > MAX(LAST_TERM(self), process[self].term) &&
		(!ASKS_ITSELF_FIRST || (ACCEPTS_CLAIM(self, new_term) && REACHES(mark_position[self]))) ->
		mark_term[self] = (ASKS_ITSELF_FIRST -> new_term : mark_term[self]);
		campaign_count++;
		process[self].term = new_term;
		process[self].campaign = campaign_count;
		enter_state(CLAIMING)
	}
}

inline finish_claim() {
	d_step {
		process[self].state == CLAIMING && HAS_QUORUM && (GRANTS_VOTE(PEER(1)) || GRANTS_VOTE(PEER(2))) ->
		enter_state(LEADING)
	}
}

#define MAY_APPEND \
	(disk[self].length < MAX_LOG_LENGTH && ACCEPTED_NODES == 0 && (!ASKS_ITSELF_FIRST || process[self].term >= mark_term[self]))

/* Appends an entry and starts the round that commits it. */
inline append_entry(configuration) {
	disk[self].entry[disk[self].length] = ENTRY(process[self].term, configuration, process[self].campaign);
	for (j : 0 .. REPLICA_COUNT - 1) {
		/* An index and a term identify one entry. */
		i = disk[j].entry[disk[self].length];
		assert(TERM_OF(i) != process[self].term || i == disk[self].entry[disk[self].length])
	}
	disk[self].length++;
	mark_position[self] = (ASKS_ITSELF_FIRST -> LAST_POSITION(self) : mark_position[self]);
	enter_state(SAVING)
}

inline propose_entry() {
	if
	:: d_step { process[self].state >= LEADING && MAY_APPEND -> append_entry(CONFIGURATION(self)) }
	:: d_step {
		WITH_CHANGE && process[self].state >= LEADING && MAY_APPEND && CONFIGURATION(self) == OLD ->
		new_intact = (new_members_selected -> new_intact : NEW_MEMBERS);
		new_members_selected = true;
		append_entry(JOINT)
	}
	:: d_step { process[self].state == COMMITTED && MAY_APPEND && CONFIGURATION(self) == JOINT -> append_entry(NEW) }
	fi
}

inline finish_save() {
	d_step {
		process[self].state == SAVING && IS_WITNESSED && (HAS_STORED(PEER(1)) || HAS_STORED(PEER(2))) ->
		/* A read runs the same round, and must see everything that was committed before it began. */
		assert(disk[self].length >= process[self].read_length);
		for (i : 0 .. disk[self].length - 1) {
			/* A committed entry is never replaced. */
			assert(i >= committed.length || committed.entry[i] == disk[self].entry[i]);
			committed.entry[i] = disk[self].entry[i]
		}
		committed.length = MAX(committed.length, disk[self].length);
		enter_state(COMMITTED)
	}
}

inline become_follower() {
	process[self].term = 0;
	process[self].campaign = 0;
	enter_state(FOLLOWER)
}

/* After the last campaign, a follower's log matters only to Raft's majorities and to every_copy_lost. */
#ifdef RAFT_MAJORITIES
#define MAY_REPLICATE (ACCEPTED_NODES == 0)
#else
#define MAY_REPLICATE (ACCEPTED_NODES == 0 && (campaign_count < MAX_CAMPAIGN_COUNT || (WITH_SUBSTITUTION && MAY_RESTART)))
#endif

/* Receives the first entry of leader's log that this replica lacks. */
inline replicate_log(leader) {
	d_step {
		MAY_REPLICATE && process[leader].state >= SAVING && process[leader].term >= MAX(LAST_TERM(self), process[self].term) &&
		LAST_POSITION(self) != LAST_POSITION(leader) ->
		i = 0;
		do
		:: i + 1 < disk[leader].length && disk[self].entry[i] == disk[leader].entry[i] -> i++
		:: else -> break
		od;
		disk[self].length = i + 1;
		for (j : i .. MAX_LOG_LENGTH - 1) { disk[self].entry[j] = (j == i -> disk[leader].entry[j] : 0) }
		become_follower()
	}
}

/* Faults */

inline restart_witness(node) {
	restart_count++;
	mark_term[node] = 0;
	mark_position[node] = 0;
#ifndef BREAK_INCARNATIONS
	old_intact = old_intact & ~BIT(node);
	new_intact = new_intact & ~BIT(node)
#endif
}

inline restart_replica() {
	count_holders();
	every_copy_lost = every_copy_lost || count == 0;
	become_follower();
	for (j : 0 .. REPLICA_COUNT - 1) {
		process[j].restarted = process[j].restarted | (BIT(self) & process[j].any_accepted & ~process[j].confirmed)
	}
	restart_witness(self)
}

inline roll_back_disk(new_length) {
	d_step {
		MAY_RESTART && ACCEPTED_NODES == 0 && new_length < disk[self].length ->
		disk[self].length = new_length;
		for (i : disk[self].length .. MAX_LOG_LENGTH - 1) { disk[self].entry[i] = 0 }
		restart_replica()
	}
}

inline inject_fault() {
	if
	:: d_step { MAY_RESTART && ACCEPTED_NODES == 0 -> restart_replica() }
	:: roll_back_disk(0)
	:: roll_back_disk(1)
	:: roll_back_disk(2)
	fi
}

active [REPLICA_COUNT] proctype replica() {
	byte self = _pid;
end:
	do
	:: start_claim(1)
	:: start_claim(2)
	:: start_claim(3)
	:: finish_claim()
	:: finish_save()
	:: propose_entry()
	:: start_substitution()
	:: send_request(0)
	:: send_request(1)
	:: send_request(2)
	:: send_request(3)
	:: send_request(4)
	:: confirm_substitution(0)
	:: confirm_substitution(1)
	:: confirm_substitution(2)
	:: replicate_log(PEER(1))
	:: replicate_log(PEER(2))
	:: inject_fault()
	od
}

active [RELAY_COUNT] proctype relay() {
end:
	do
	:: d_step { MAY_RESTART -> restart_witness(_pid) }
	od
}
