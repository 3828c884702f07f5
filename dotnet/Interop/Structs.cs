// The structs of <strake/strake.h>, field for field and under the same names.
// tests/python/test_dotnet_binding.py compares them with the header.
#pragma warning disable CS0649 // The library assigns these fields.

namespace Strake.Interop;

internal unsafe struct strake_bytes
{
    public void* data;
    public nuint size;
}

internal unsafe struct strake_txn_id
{
    public fixed byte text[96];
}

internal unsafe struct strake_error
{
    public ErrorCode code;
    public int retryable;
    public byte* message;
    public ObjectId @object;
    public byte* holder;
    public byte* txn_id;
    public byte* position;
}

internal unsafe struct strake_options
{
    public nuint size;
    public nuint cache_bytes;
    public ulong timeout_ms;
    public byte* label;
    public ulong prefer_standby;
    public byte* cache_folder;
}

internal struct strake_counters
{
    public nuint size;
    public ulong page_hits;
    public ulong page_misses;
    public ulong messages_sent;
    public ulong messages_received;
    public ulong bytes_received;
    public ulong callbacks;
    public ulong sessions;
    public ulong cached_bytes;
    public ulong restores;
    public ulong round_trips;
}

internal struct strake_revision
{
    public strake_bytes name;
    public uint id;
}

internal unsafe struct strake_view_options
{
    public nuint size;
    public byte* token;
    public strake_revision* revision;
}

internal unsafe struct strake_update_options
{
    public nuint size;
    public byte* txn_id;
    public byte* label;
}

internal unsafe struct strake_waits
{
    public nuint size;
    public ulong reruns;
    public ulong reading_ns;
    public ulong committing_ns;
    public ulong locks_ns;
    public ulong callbacks_ns;
    public ulong room_ns;
    public ulong log_ns;
    public fixed byte waited_for[512];
}

internal struct strake_follow
{
    public nuint size;
    public ulong depth;
    public nuint bytes;
}

internal struct strake_range
{
    public nuint size;
    public strake_bytes from;
    public strake_bytes before;
    public strake_bytes prefix;
    public long reverse;
}

internal struct strake_entry
{
    public ulong id;
    public strake_bytes bytes;
}

internal unsafe struct strake_check_out_info
{
    public ulong number;
    public byte* account;
    public byte* label;
    public long since_ns;
    public ObjectId* objects;
    public nuint object_count;
    public FileId* files;
    public strake_bytes* file_names;
    public nuint file_count;
    public byte* broken_by;
}

internal unsafe struct strake_revision_info
{
    public strake_revision revision;
    public ulong commit;
    public long created_ns;
    public byte* account;
    public ulong bytes;
    public ulong own_bytes;
}

internal struct strake_difference
{
    public int kind;
    public FileId file;
    public ObjectId @object;
    public strake_bytes key;
    public ObjectId before;
    public ObjectId after;
}

internal struct strake_reverted
{
    public ulong revived;
    public ulong rewritten;
    public ulong erased;
    public ObjectId stopped_after;
}

internal unsafe struct strake_trail_entry
{
    public byte* position;
    public ulong commit;
    public long time_ns;
    public byte* account;
    public byte* label;
    public byte* @event;
    public ObjectId* objects;
    public nuint object_count;
    public FileId* emptied_files;
    public nuint emptied_file_count;
    public FileId* dropped_files;
    public nuint dropped_file_count;
    public IndexId* indexes;
    public nuint index_count;
    public IndexId* dropped_indexes;
    public nuint dropped_index_count;
    public int catalogue;
}

internal unsafe struct strake_trail_info
{
    public byte* next;
    public int more;
    public byte* begins;
}

internal unsafe struct strake_watch_options
{
    public nuint size;
    public ObjectId* objects;
    public nuint object_count;
    public FileId* files;
    public nuint file_count;
    public ulong within_us;
    public byte* after;
}

internal unsafe struct strake_change
{
    public ulong commit;
    public ObjectId @object;
    public byte* account;
    public byte* label;
    public int own;
}

internal unsafe struct strake_news
{
    public int reread;
    public nuint count;
    public strake_change** changes;
    public byte* position;
}
