package io.anabranch.base;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.primitives.Primitives;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;

/**
 * Writes a class for each record that reads its fields and calls its constructor. Method handles
 * would do, but a worker's compiler does not speculate, and so leaves each of their allocations and
 * casts as a call into the JVM.
 */
final class RecordAccessors {
  private static final ClassDesc OBJECTS = CD_Object.arrayType();

  private RecordAccessors() {}

  static RecordAccess of(Class<?> type) {
    ClassDesc record = describe(type);
    RecordComponent[] components = type.getRecordComponents();
    byte[] bytes =
        ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS)
            .build(
                ClassDesc.of(type.getName() + "$Access"),
                access ->
                    access
                        .withInterfaceSymbols(describe(RecordAccess.class))
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "fields",
                            MethodTypeDesc.of(OBJECTS, CD_Object),
                            ACC_PUBLIC,
                            code -> writeFields(code, record, components))
                        .withMethodBody(
                            "make",
                            MethodTypeDesc.of(CD_Object, OBJECTS),
                            ACC_PUBLIC,
                            code -> writeMake(code, record, components)));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClass(bytes, true, MethodHandles.Lookup.ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(RecordAccess.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static void writeFields(
      CodeBuilder code, ClassDesc record, RecordComponent[] components) {
    code.aload(1).checkcast(record).astore(1);
    code.loadConstant(components.length).anewarray(CD_Object);
    for (int i = 0; i < components.length; i++) {
      Class<?> type = components[i].getType();
      code.dup().loadConstant(i).aload(1).getfield(record, components[i].getName(), describe(type));
      if (type.isPrimitive()) {
        ClassDesc box = describe(Primitives.wrap(type));
        code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, describe(type)));
      }
      code.aastore();
    }
    code.areturn();
  }

  private static void writeMake(CodeBuilder code, ClassDesc record, RecordComponent[] components) {
    var parameters = new ClassDesc[components.length];
    code.new_(record).dup();
    for (int i = 0; i < components.length; i++) {
      Class<?> type = components[i].getType();
      ClassDesc box = describe(Primitives.wrap(type));
      parameters[i] = describe(type);
      code.aload(1).loadConstant(i).aaload().checkcast(box);
      if (type.isPrimitive()) {
        code.invokevirtual(box, type.getName() + "Value", MethodTypeDesc.of(parameters[i]));
      }
    }
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters)).areturn();
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
