package dev.mayfly.operators.row;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls the canonical constructors of the engine's records, through one small generated class for
 * each. Reflection would generate several for each, most of them larger.
 */
final class Constructors extends ClassValue<Function<@Nullable Object[], Object>> {
  private static final Constructors ALL = new Constructors();

  private Constructors() {}

  /** Returns what makes the record from the values of its components. */
  static Function<@Nullable Object[], Object> of(Class<?> record) {
    return ALL.get(record);
  }

  @Override
  @SuppressWarnings("unchecked") // The class is written below.
  protected Function<@Nullable Object[], Object> computeValue(Class<?> record) {
    try {
      return (Function<@Nullable Object[], Object>)
          MethodHandles.privateLookupIn(record, MethodHandles.lookup())
              .defineHiddenClass(caller(record), true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(record + " is not one of the engine's records", e);
    }
  }

  private static byte[] caller(Class<?> record) {
    return ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS)
        .build(
            ClassDesc.of(record.getName() + "$$Maker"),
            maker ->
                maker
                    .withInterfaceSymbols(describe(Function.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "apply",
                        MethodTypeDesc.of(CD_Object, CD_Object),
                        ACC_PUBLIC,
                        code -> construct(record, code)));
  }

  /** Writes {@code return new R((A) values[0], ((Long) values[1]).longValue(), ...)}. */
  private static void construct(Class<?> record, CodeBuilder code) {
    RecordComponent[] components = record.getRecordComponents();
    ClassDesc[] types = new ClassDesc[components.length];
    code.new_(describe(record)).dup();
    for (int i = 0; i < types.length; i++) {
      Class<?> type = components[i].getType();
      ClassDesc boxed = describe(MethodType.methodType(type).wrap().returnType());
      types[i] = describe(type);
      code.aload(1).checkcast(CD_Object.arrayType()).loadConstant(i).aaload().checkcast(boxed);
      if (type.isPrimitive()) {
        code.invokevirtual(boxed, type.getName() + "Value", MethodTypeDesc.of(types[i]));
      }
    }
    code.invokespecial(describe(record), INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
