package dev.mayfly.scheduler.core.catalog;

import dev.mayfly.proto.AttachmentSpec;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.PropertySpec;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.UploadSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Grant;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.OutsideTarget;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.state.catalog.Names;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts between the log's messages about the catalog and the API's records. */
public final class ApiForms {
  private ApiForms() {}

  public static CatalogEntry of(CatalogRecord entry) {
    ObjectRef head = entry.getHead();
    return new CatalogEntry(
        entry.getId(),
        of(entry.getName()),
        EntryKind.valueOf(entry.getKind().name()),
        entry.getOwner(),
        entry.getVersion(),
        entry.hasHead() ? new Head(head.getKey(), head.getSize(), head.getCrc32C()) : null,
        entry.getGrantsList().stream()
            .map(
                grant ->
                    new Grant(grant.getGrantee(), of(grant.getPrivilege()), grant.getGrantOption()))
            .toList(),
        entry.getViewReadsList().stream().map(ApiForms::of).toList(),
        entry.getMadeFromOutput(),
        entry.getNamedAt() == 0 ? null : entry.getNamedAt(),
        entry.getUndoneCount() == 0 ? null : entry.getUndoneList().getLast().getLast() + 1,
        entry.hasAttachment() ? of(entry.getAttachment()) : null);
  }

  public static Transaction of(TransactionSpec spec) {
    return new Transaction(
        spec.getReadsList().stream()
            .map(
                read ->
                    new Read(
                        read.getId(),
                        read.getVersion(),
                        read.getIndirect(),
                        read.hasName() ? of(read.getName()) : null,
                        read.getPast()))
            .toList(),
        spec.getWritesList().stream().map(ApiForms::of).toList(),
        spec.getKey().isEmpty() ? null : new CommitKey(spec.getKey(), spec.getStatementHash()));
  }

  public static CommitStatus of(CommitSummary commit, CommitStatus.Outcome outcome) {
    return new CommitStatus(
        outcome,
        CatalogObjects.jobOf(commit),
        commit.hasRows() ? Long.valueOf(commit.getRows()) : null,
        commit.getAtMs(),
        commit.getWrittenList().stream()
            .map(table -> new Read(table.getId(), table.getVersion(), false))
            .toList(),
        commit.hasFiles() ? Long.valueOf(commit.getFiles()) : null);
  }

  private static Write of(WriteSpec write) {
    UploadSpec head = write.getHead();
    return new Write(
        Write.Action.valueOf(write.getAction().name()),
        of(write.getName()),
        write.getId().isEmpty() ? null : write.getId(),
        write.getVersion(),
        write.getAction() == WriteSpec.Action.CREATE
            ? EntryKind.valueOf(write.getKind().name())
            : null,
        write.hasHead() ? new Head(head.getName(), head.getSize(), head.getCrc32C()) : null,
        write.getStaged(),
        write.getViewReadsList().stream().map(ApiForms::of).toList(),
        write.hasNewName() ? of(write.getNewName()) : null,
        write.getUser().isEmpty() ? null : write.getUser(),
        write.getPrivilegesList().stream().map(ApiForms::of).toList(),
        write.getGrantOption(),
        write.hasRolledBackTo() ? Long.valueOf(write.getRolledBackTo()) : null,
        write.getSparedJobsList(),
        write.hasAttachment() ? of(write.getAttachment()) : null,
        write.hasOutside() ? of(write.getOutside()) : null);
  }

  public static OutsideTarget of(OutsideSpec table) {
    return new OutsideTarget(of(table.getName()), table.getUuid(), table.getFolder());
  }

  public static Attachment of(AttachmentSpec spec) {
    Map<String, String> properties = new TreeMap<>();
    spec.getPropertiesList().forEach(each -> properties.put(each.getName(), each.getValue()));
    return new Attachment(
        spec.getPrefixesList(), properties, spec.getUuid().isEmpty() ? null : spec.getUuid());
  }

  private static EntryName of(NameSpec name) {
    return Names.of(name);
  }

  private static Privilege of(Right right) {
    return Privilege.valueOf(right.name());
  }

  /** What came of a job's transaction, if anything has yet. */
  public static @Nullable CommitStatus outcomeOf(Job job) {
    if (job.changesCatalog() && job.state() == JobState.SUCCEEDED) {
      return of(
          job.commit(),
          job.hasOwnCommit() ? CommitStatus.Outcome.COMMITTED : CommitStatus.Outcome.REPEAT);
    }
    return job.rejection() == Rejection.NOT_REJECTED || job.state() != JobState.FAILED
        ? null
        : new CommitStatus(CommitStatus.Outcome.valueOf(job.rejection().name()), null, null, 0);
  }

  public static NameSpec logged(EntryName name) {
    return Names.logged(name);
  }

  private static AttachmentSpec logged(Attachment attachment) {
    AttachmentSpec.Builder spec = AttachmentSpec.newBuilder().addAllPrefixes(attachment.prefixes());
    new TreeMap<>(attachment.properties())
        .forEach(
            (name, value) ->
                spec.addProperties(PropertySpec.newBuilder().setName(name).setValue(value)));
    Optional.ofNullable(attachment.uuid()).ifPresent(spec::setUuid);
    return spec.build();
  }

  public static TransactionSpec logged(Transaction transaction) {
    TransactionSpec.Builder spec = TransactionSpec.newBuilder();
    for (Read read : transaction.reads()) {
      ReadSpec.Builder logged =
          ReadSpec.newBuilder()
              .setId(read.id())
              .setVersion(read.version())
              .setIndirect(read.indirect())
              .setPast(read.past());
      Optional.ofNullable(read.name()).ifPresent(name -> logged.setName(logged(name)));
      spec.addReads(logged);
    }
    transaction.writes().forEach(write -> spec.addWrites(logged(write)));
    Optional.ofNullable(transaction.key())
        .ifPresent(key -> spec.setKey(key.key()).setStatementHash(key.statementHash()));
    return spec.build();
  }

  private static WriteSpec.Action logged(Write.Action action) {
    return switch (action) {
      case CREATE -> WriteSpec.Action.CREATE;
      case ALTER -> WriteSpec.Action.ALTER;
      case COMMIT -> WriteSpec.Action.COMMIT;
      case RENAME -> WriteSpec.Action.RENAME;
      case DROP -> WriteSpec.Action.DROP;
      case GRANT -> WriteSpec.Action.GRANT;
      case REVOKE -> WriteSpec.Action.REVOKE;
      case SET_OWNER -> WriteSpec.Action.SET_OWNER;
    };
  }

  private static Right logged(Privilege privilege) {
    return switch (privilege) {
      case SELECT -> Right.SELECT;
      case INSERT -> Right.INSERT;
      case UPDATE -> Right.UPDATE;
      case DELETE -> Right.DELETE;
      case CREATE -> Right.CREATE;
      case MEMBER -> Right.MEMBER;
    };
  }

  private static WriteSpec.Kind logged(EntryKind kind) {
    return switch (kind) {
      case SCHEMA -> WriteSpec.Kind.SCHEMA;
      case TABLE -> WriteSpec.Kind.TABLE;
      case VIEW -> WriteSpec.Kind.VIEW;
      case EXTERNAL -> WriteSpec.Kind.EXTERNAL;
      case ROLE -> WriteSpec.Kind.ROLE;
      case MATERIALIZED_VIEW -> WriteSpec.Kind.MATERIALIZED_VIEW;
      case CATALOG -> WriteSpec.Kind.CATALOG;
      case ATTACHED_SCHEMA -> WriteSpec.Kind.ATTACHED_SCHEMA;
      case ATTACHED_TABLE -> WriteSpec.Kind.ATTACHED_TABLE;
    };
  }

  private static WriteSpec logged(Write write) {
    WriteSpec.Builder spec =
        WriteSpec.newBuilder()
            .setAction(logged(write.action()))
            .setName(logged(write.name()))
            .setVersion(write.version())
            .setStaged(write.staged())
            .setGrantOption(write.grantOption());
    write.viewReads().forEach(name -> spec.addViewReads(logged(name)));
    write.privileges().forEach(privilege -> spec.addPrivileges(logged(privilege)));
    Optional.ofNullable(write.id()).ifPresent(spec::setId);
    Optional.ofNullable(write.kind()).ifPresent(kind -> spec.setKind(logged(kind)));
    Optional.ofNullable(write.head())
        .ifPresent(
            head ->
                spec.setHead(
                    UploadSpec.newBuilder()
                        .setName(head.key())
                        .setSize(head.size())
                        .setCrc32C(head.crc32c())));
    Optional.ofNullable(write.newName()).ifPresent(name -> spec.setNewName(logged(name)));
    Optional.ofNullable(write.user()).ifPresent(spec::setUser);
    Optional.ofNullable(write.rolledBackTo()).ifPresent(spec::setRolledBackTo);
    Optional.ofNullable(write.attachment())
        .ifPresent(attached -> spec.setAttachment(logged(attached)));
    Optional.ofNullable(write.outside())
        .ifPresent(
            table ->
                spec.setOutside(
                    OutsideSpec.newBuilder()
                        .setName(logged(table.name()))
                        .setUuid(table.uuid())
                        .setFolder(table.folder())));
    return spec.addAllSparedJobs(write.sparedJobs()).build();
  }
}
